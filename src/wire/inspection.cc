#include "wire/inspection.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <map>
#include <vector>

#include "wire/message.pb.h"

namespace shardkeep {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::io::CodedInputStream;
using Format = google::protobuf::internal::WireFormatLite;

// A field has at least two bytes, so there is room for any manifest of 1 MiB and its envelope.
constexpr size_t kMaxRequestFields = 540'000;
// An empty field becomes an object of up to this size, and a packed number of one byte takes eight.
constexpr size_t kHeapPerFieldBytes = 128;
constexpr size_t kHeapPerByte = 8;

// The fields of a message that are messages. Descriptors spread this over many cache lines, and a
// node that wakes for one small request finds them all cold.
struct Type {
  const Type* of_field(size_t number) const {
    return number < messages.size() ? messages[number] : nullptr;
  }

  std::vector<const Type*> messages;  // By the field's number.
};

class Schema {
 public:
  explicit Schema(const Descriptor* root) : root_(describe(root)) {}
  const Type* root() const { return root_; }

 private:
  const Type* describe(const Descriptor* message) {
    const auto [entry, is_new] = types_.try_emplace(message);
    for (int i = 0; is_new && i < message->field_count(); ++i) {
      if (const Descriptor* inner = message->field(i)->message_type()) {
        const auto number = static_cast<size_t>(message->field(i)->number());
        const Type* type = describe(inner);
        std::vector<const Type*>& messages = entry->second.messages;
        messages.resize(std::max(messages.size(), number + 1));
        messages[number] = type;
      }
    }
    return &entry->second;
  }

  std::map<const Descriptor*, Type> types_;
  const Type* root_;
};

// A message's type, and those of the messages around it.
struct Nesting {
  const Type* type;
  const Nesting* outer;

  bool has(const Type* other) const { return type == other || (outer && outer->has(other)); }
};

class Inspector {
 public:
  explicit Inspector(ByteView bytes)
      : input_(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) {}

  // Returns false at a broken rule, and at bytes that cannot be parsed.
  bool walk(const Nesting& nesting) {
    while (const uint32_t tag = input_.ReadTag()) {
      if (++fields > kMaxRequestFields) return refuse("the request has too many fields");
      const auto form = Format::GetTagWireType(tag);
      if (form == Format::WIRETYPE_START_GROUP) return refuse("the request has a group");
      const Type* inner = form == Format::WIRETYPE_LENGTH_DELIMITED
                              ? nesting.type->of_field(Format::GetTagFieldNumber(tag))
                              : nullptr;
      if (!(inner ? enter({inner, &nesting}) : Format::SkipField(&input_, tag))) return false;
    }
    return input_.ConsumedEntireMessage();
  }

  bool walk_joined(const Type* type) {
    while (!input_.ExpectAtEnd()) {
      if (!enter({type, nullptr})) return false;
    }
    return true;
  }

  size_t fields = 0;
  const char* broken_rule = nullptr;

 private:
  bool enter(const Nesting& nesting) {
    if (nesting.outer && nesting.outer->has(nesting.type)) {
      return refuse("the request has a message within one of the same type");
    }
    int size = 0;
    if (!input_.ReadVarintSizeAsInt(&size)) return false;
    const auto outer_limit = input_.PushLimit(size);
    const bool is_sound = walk(nesting);
    input_.PopLimit(outer_limit);
    return is_sound;
  }

  bool refuse(const char* rule) {
    broken_rule = rule;
    return false;
  }

  CodedInputStream input_;
};

}  // namespace

Inspection inspect_request(ByteView header) {
  static const Schema schema(wire::Request::descriptor());
  Inspector inspector(header);
  if (!inspector.walk({schema.root(), nullptr})) return {inspector.broken_rule};
  return {.may_be_parsed = true,
          .heap_bytes = inspector.fields * kHeapPerFieldBytes + header.size() * kHeapPerByte};
}

bool are_fit_to_parse(std::string_view joined_headers) {
  static const Schema schema(wire::RecordHeader::descriptor());
  return Inspector(std::as_bytes(std::span(joined_headers))).walk_joined(schema.root());
}

}  // namespace shardkeep
