#include "client/transport/spiller.h"

namespace quorra::client {

void Spiller::pump() {
  if (retention_.bytes() <= options_.above || !std::exchange(may_write_, false)) return;
  const auto slabs = std::make_shared<std::vector<KeptSlab>>();
  const uint64_t enough = std::min<uint64_t>(retention_.bytes() - options_.above, kBytesPerWrite);
  for (uint64_t bytes = 0; bytes < enough; bytes += slabs->back().dense_bytes)
    slabs->push_back(retention_[retention_.first_in_memory() + slabs->size()]);
  offload_disk_work(
      loop_, [slabs, file = options_.file] { move_to_file(*slabs, file); },
      lifetime_.guard([this, slabs](const std::optional<std::string>& failure) {
        if (failure) return options_.on_failed(*failure);
        options_.on_freed(retention_.replace_oldest(std::move(*slabs)));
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
