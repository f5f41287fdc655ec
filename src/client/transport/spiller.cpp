#include "client/transport/spiller.h"

namespace quorra::client {

void Spiller::pump() {
  constexpr size_t kSlabsPerWrite = 1024;  // since their records are copied
  const uint64_t held =
      retention_.bytes() + kRecordBytes * (retention_.end() - retention_.first_in_memory());
  has_begun_ |= held > options_.begins_above;
  if (!has_begun_ || held <= options_.above || !std::exchange(may_write_, false)) return;
  if (!options_.file) return options_.on_failed(options_.no_file);
  const auto slabs = std::make_shared<std::vector<KeptSlab>>();
  const uint64_t enough = std::min<uint64_t>(held - options_.above, kBytesPerWrite);
  for (uint64_t bytes = 0; bytes < enough && slabs->size() < kSlabsPerWrite;
       bytes += slabs->back().held_bytes + kRecordBytes)
    slabs->push_back(retention_[retention_.first_in_memory() + slabs->size()]);
  offload_disk_work(
      loop_, [slabs, file = options_.file] { move_to_file(*slabs, file); },
      lifetime_.guard([this, slabs](const std::optional<std::string>& failure) {
        if (failure) return options_.on_failed(*failure);
        const uint64_t records = slabs->size() * kRecordBytes;
        options_.on_freed(records + retention_.replace_oldest(std::move(*slabs)));
        may_write_ = true;
        pump();
      }));
}

void offload_disk_work(Loop& loop, Task work,
                       std::function<void(const std::optional<std::string>&)> done) {
  const auto failure = std::make_shared<std::optional<std::string>>();
  loop.offload(
      Lane::kCommitDisk,
      [failure, work = std::move(work)] {
        try {
          work();
        } catch (const std::exception& error) {
          *failure = error.what();
        }
      },
      [failure, done = std::move(done)] { done(*failure); });
}

}  // namespace quorra::client
