#include "repair/extent_state.h"

#include <algorithm>

#include "mark/mark.h"
#include "stripe/scatter.h"

namespace shardkeep::repair {
namespace {

LiveRecord look_up(const ExtentState& state, const Table& table, const wire::RecordHeader& header) {
  LiveRecord record{.id = id_of(header), .header = &header};
  record.critical = table.class_of(header.block().index()) != wire::RecordHeader::BULK;
  const wire::Code& code = state.extent.code();
  record.wanted = (record.critical ? critical_spread(code) : bulk_spread(code)).target;
  for (int slot = 0; slot < state.width(); ++slot) {
    const auto& [holder, incoming] = state.stock.slots[slot];
    record.held[slot] =
        holder.has_fragment(record.id) || (incoming && incoming->has_fragment(record.id));
  }
  record.margin = static_cast<int>(record.held.count()) - state.k();
  // The header is all that there is to an empty block.
  if (header.block().size() == 0) record.margin = std::max(record.margin, 0);
  return record;
}

}  // namespace

ExtentState::ExtentState(const Findings& findings, const wire::Extent& extent,
                         const ExtentStock& stock)
    : extent(extent),
      stock(stock),
      id{extent.id()},
      is_open(!extent.mark().closed()),
      mark(is_open ? findings.mark : extent.mark()) {
  for (int slot = 0; slot < width(); ++slot) {
    const auto& [holder, incoming] = stock.slots[slot];
    silent[slot] = holder.is_silent() || (incoming && incoming->is_silent());
  }
  if (is_open) margin = width() - static_cast<int>(silent.count()) - majority_of(extent);
  for (const auto& [record, header] : stock.headers) {
    if (!includes(mark, record)) continue;
    logged.push_back(&header);
    margin = std::min(margin, header_copies(record) - 1);
    if (!is_live(findings.log, extent, header)) continue;
    live.push_back(look_up(*this, findings.log.table(), header));
    margin = std::min(margin, live.back().margin);
  }
}

int ExtentState::header_copies(RecordId record) const {
  return static_cast<int>(std::ranges::count_if(stock.slots, [&](const SlotStock& slot) {
    return slot.holder.has_header(record) || (slot.incoming && slot.incoming->has_header(record));
  }));
}

bool ExtentState::needs_the_silent() const {
  if (stock.from + logged.size() < length_of(mark)) return true;
  return std::ranges::any_of(live, [&](const LiveRecord& record) {
    return record.margin < 0 && static_cast<int>((record.held | silent).count()) >= k();
  });
}

bool is_live(const Log& log, const wire::Extent& extent, const wire::RecordHeader& header) {
  const Version* version =
      header.has_block() ? log.table().version(header.block().index()) : nullptr;
  return version && version->place == LogPlace{extent.position(), header.number()};
}

}  // namespace shardkeep::repair
