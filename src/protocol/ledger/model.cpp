#include "protocol/ledger/model.h"

namespace quorra::protocol {

bool ModelHistory::would_change(const UseModel& use, uint32_t counted, size_t running) const {
  if (versions_.empty()) return true;
  return use.model != versions_.back().model && (use.is_same || counted + running == 0);
}

void ModelHistory::apply(const UseModel& use, uint32_t counted, size_t running) {
  if (!would_change(use, counted, running)) return;
  if (counted + running == 0 && !use.is_same) versions_.clear();
  versions_.push_back({use.model, counted});
}

}  // namespace quorra::protocol
