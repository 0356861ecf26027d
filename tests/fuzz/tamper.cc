#include "tests/fuzz/tamper.h"

#include "shardkeep/types.h"

namespace shardkeep::fuzz {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

uint64_t other_than(uint64_t number, FuzzedDataProvider& input) {
  switch (input.ConsumeIntegralInRange(0, 3)) {
    case 0:
      return number + input.ConsumeIntegral<int8_t>();
    case 1:
      return input.ConsumeIntegral<int8_t>();
    case 2:
      return (uint64_t{1} << input.ConsumeIntegralInRange(0, 63)) - (input.ConsumeBool() ? 1 : 0);
    default:
      return input.ConsumeIntegral<uint64_t>();
  }
}

// A long session is allowed, and takes most of the fuzzer's time to clear a table. One that is too
// long stays so.
uint32_t quick(const FieldDescriptor* field, uint32_t number) {
  return field->name() == "blocks" && number <= kMaxBlocks ? number % 300 : number;
}

void change_list(Message& message, const FieldDescriptor* field, FuzzedDataProvider& input) {
  const auto& fields = *message.GetReflection();
  const int size = fields.FieldSize(message, field);
  if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64) {
    return fields.AddUInt64(&message, field, other_than(0, input));
  }
  if (field->message_type() == nullptr) return;
  if (size == 0) return tamper(*fields.AddMessage(&message, field), input);
  const int index = input.ConsumeIntegralInRange(0, size - 1);
  Message& item = *fields.MutableRepeatedMessage(&message, field, index);
  switch (input.ConsumeIntegralInRange(0, 5)) {
    case 1:
      return fields.RemoveLast(&message, field);
    case 2:
      return fields.SwapElements(&message, field, 0, index);
    case 3:
      return fields.AddMessage(&message, field)->CopyFrom(item);
    default:
      return tamper(item, input);
  }
}

void change(Message& message, const FieldDescriptor* field, FuzzedDataProvider& input) {
  const auto& fields = *message.GetReflection();
  Message* const to = &message;
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return tamper(*fields.MutableMessage(to, field), input);
    case FieldDescriptor::CPPTYPE_UINT32:
      return fields.SetUInt32(to, field,
                              quick(field, other_than(fields.GetUInt32(message, field), input)));
    case FieldDescriptor::CPPTYPE_UINT64:
      return fields.SetUInt64(to, field, other_than(fields.GetUInt64(message, field), input));
    case FieldDescriptor::CPPTYPE_INT64:
      return fields.SetInt64(to, field, other_than(fields.GetInt64(message, field), input));
    case FieldDescriptor::CPPTYPE_ENUM:
      return fields.SetEnumValue(to, field, input.ConsumeIntegral<int8_t>());
    case FieldDescriptor::CPPTYPE_BOOL:
      return fields.SetBool(to, field, !fields.GetBool(message, field));
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return fields.SetDouble(to, field, input.ConsumeFloatingPoint<double>());
    case FieldDescriptor::CPPTYPE_STRING:
      // ASCII, because a `string` that is not UTF-8 does not get past the parser.
      return fields.SetString(to, field,
                              std::string(input.ConsumeIntegralInRange(0, 300),
                                          input.ConsumeIntegralInRange<char>(0, 127)));
    default:
      return;
  }
}

}  // namespace

void tamper(Message& message, FuzzedDataProvider& input) {
  // Those that are set come twice, and first.
  std::vector<const FieldDescriptor*> choices;
  message.GetReflection()->ListFields(message, &choices);
  const auto* type = message.GetDescriptor();
  for (int i = 0; i < type->field_count(); ++i) choices.push_back(type->field(i));
  if (choices.empty() || input.remaining_bytes() == 0) return;

  const auto choice = input.ConsumeIntegral<uint8_t>();
  const FieldDescriptor* field = choices[choice % choices.size()];
  if (choice >= 240) return message.GetReflection()->ClearField(&message, field);
  field->is_repeated() ? change_list(message, field, input) : change(message, field, input);
}

}  // namespace shardkeep::fuzz
