#include "rank/lookout.h"

#include <spdlog/spdlog.h>

namespace quorra::rank {
namespace {

constexpr Duration kBetweenLooks = 1s;
// After the release, a file that turns up only wastes room.
constexpr Duration kBetweenLateLooks = 10s;

}  // namespace

void Lookout::reconcile(bool caught_up, bool lacks_room) {
  const wire::Directive& directive = context_.directive;
  if (caught_up && !context_.caught_up_at)
    context_.caught_up_at = context_.ledger.published().epoch();
  if (caught_up && directive.replicated >= context_.caught_up_at)
    context_.inheritance_replicated = true;
  InheritedFiles& files = context_.volume.inherited;
  const bool is_released = files.is_released();
  // A full disk cannot wait for every copy, since they may be waiting for it. One has to do.
  const bool releases = !is_released && (context_.inheritance_replicated ||
                                         (caught_up && lacks_room && directive.rebuildable));
  const Duration rest = releases ? 0s : is_released ? kBetweenLateLooks : kBetweenLooks;
  if (context_.loop.now() < looked_at_ + rest || std::exchange(looking_, true)) return;
  const auto news = std::make_shared<std::vector<InheritedFiles::Sighting>>();
  const auto look = [&volume = context_.volume, news] {
    try {
      *news = volume.inherited.look(volume.disk);
    } catch (const DiskError& error) {
      spdlog::warn(error.what());  // whatever is wrong, the files that matter will meet it
    }
  };
  context_.run(Lane::kCopy, look, [this, &files, news, releases](bool) {
    looking_ = false;
    looked_at_ = context_.loop.now();
    for (const InheritedFiles::Sighting& file : *news) take_in(file);
    if (releases) files.release();
  });
}

void Lookout::take_in(const InheritedFiles::Sighting& file) {
  spdlog::info("{} has {} bytes, which it did not show at first", file.name, file.bytes);
  const FileName parts = FileName::parse(file.name).value();
  Volume& volume = context_.volume;
  const ShardId shards = context_.config.layout.shards();
  switch (parts.kind) {
    case FileName::Kind::kOfOneShard:
      if (parts.shard < shards) store_of(parts.shard).note_unscanned(file.name);
      return;
    case FileName::Kind::kShared:
      volume.shared.add(file.name);
      for (ShardId id = 0; id < shards; ++id) store_of(id).note_unscanned(file.name);
      return volume.shared.finish(file.name, file.bytes);
    case FileName::Kind::kDraft:
      return context_.run(
          Lane::kBackground, [&volume, name = file.name] { volume.discard(name); }, nullptr);
    case FileName::Kind::kHandoff:
      return keeper_.read_again(file.name);
  }
}

ShardStore& Lookout::store_of(ShardId id) {
  if (!shards_.contains(id))
    shards_.try_emplace(id, context_, id, std::make_shared<ShardStore>(context_.volume, id));
  return *shards_.at(id).store();
}

}  // namespace quorra::rank
