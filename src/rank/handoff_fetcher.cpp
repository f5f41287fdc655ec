#include "rank/handoff_fetcher.h"

#include <algorithm>

#include "protocol/wire/parts.h"
#include "rank/store/handoff_files.h"
#include "study/staged_runs.h"

namespace quorra::rank {
namespace {

constexpr Duration kAskAnotherAfter = 1s;
constexpr Duration kRetryPause = 200ms;
constexpr uint64_t kCopiesOfHandoff = 2;      // as it has arrived, and unpacked
constexpr uint64_t kHandoffsRemembered = 16;  // about how many a large one counts for

}  // namespace

void HandoffFetcher::reconcile() {
  const std::vector<wire::FetchHandoff>& orders = context_.directive.handoffs;
  std::set<wire::HandoffId> ordered;
  for (const wire::FetchHandoff& order : orders) {
    if (!context_.lacks_memory_for(order.id.shard)) ordered.insert(order.id);
  }
  std::erase_if(fetches_, [&](const auto& fetch) { return !ordered.contains(fetch.first); });
  if (orders.empty()) return;
  const uint64_t each = usual_bytes_ > 0 ? usual_bytes_ : context_.config.layout.run_bytes({0, 1});
  const size_t most_outstanding =
      std::clamp<uint64_t>(context_.memory.largest_run / kCopiesOfHandoff / each, 1,
                           study::handoffs_fetched_at_once(each));
  size_t outstanding = 0;
  for (const wire::FetchHandoff& order : orders) {
    if (!ordered.contains(order.id)) continue;
    const auto [entry, is_new] = fetches_.try_emplace(order.id);
    Fetch& fetch = entry->second;
    // Its own disk comes first. Another's answers may queue behind whole copies of shards.
    if (const auto own = std::ranges::find(order.keepers, context_.name());
        is_new && own != order.keepers.end())
      fetch.turn = own - order.keepers.begin();
    if (fetch.arrived) continue;
    if (context_.loop.now() >= fetch.next_ask_at) ask(order, fetch);
    outstanding += !fetch.asked.empty();
    if (outstanding == most_outstanding) return;
  }
}

void HandoffFetcher::ask(const wire::FetchHandoff& order, Fetch& fetch) {
  for (size_t tries = 0; tries < order.keepers.size(); ++tries) {
    const RankName& keeper = order.keepers[fetch.turn++ % order.keepers.size()];
    if (!context_.appended().members().contains(keeper)) continue;
    // It is called even if it has been asked, because that is how a silent channel is noticed.
    protocol::Channel* channel = channel_to_(keeper);
    if (!channel || !fetch.asked.insert(keeper).second) continue;
    channel->send(wire::GetHandoff{order.id});
    fetch.next_ask_at = context_.loop.now() + kAskAnotherAfter;
    return;
  }
}

void HandoffFetcher::receive(const RankName& keeper, const wire::Handoff& handoff,
                             const Buffer& segment) {
  usual_bytes_ =
      std::max<uint64_t>(segment.size(), usual_bytes_ - usual_bytes_ / kHandoffsRemembered);
  const auto found = fetches_.find(handoff.id);
  if (found == fetches_.end()) return;
  Fetch& fetch = found->second;
  fetch.asked.erase(keeper);  // even if another's answer came first, since that may prove unsound
  if (fetch.arrived) return;
  fetch.arrived = true;
  const wire::HandoffId id = handoff.id;
  const auto run =
      std::make_shared<StagedRun>(context_.config.layout, id.token, std::vector{id.shard});
  const auto unpack = [&volume = context_.volume, &layout = context_.config.layout, id, segment,
                       run] {
    SlabIndex slab = 0;
    for (const ByteView part : parse_handoff(volume, id, segment.view())) {
      const wire::Encoding encoding = protocol::encoding_of_stored(
          layout.fields[layout.field_of(slab)], layout.slab(id.shard, slab).cells, part.size());
      const wire::Values values{
          {id.shard, id.shard + 1}, slab, {slab}, {uint32_t(part.size())}, {encoding}};
      run->receive(values, Buffer::copy_of(part));  // a copy is aligned
      ++slab;
    }
  };
  context_.run(Lane::kCommitDisk, unpack, fetch.lifetime.guard([this, &fetch, run](bool sound) {
    if (sound) fetch.run = run;
    fetch.arrived = sound;
    fetch.next_ask_at = context_.loop.now() + kRetryPause;
  }));
}

void HandoffFetcher::forget(const RankName& keeper) {
  for (auto& [id, fetch] : fetches_) fetch.asked.erase(keeper);
}

bool HandoffFetcher::needs(const RankName& keeper) const {
  return std::ranges::any_of(context_.directive.handoffs, [&](const wire::FetchHandoff& order) {
    return std::ranges::count(order.keepers, keeper) > 0;
  });
}

std::optional<RunValues> HandoffFetcher::fetched(wire::HandoffId id) const {
  const auto found = fetches_.find(id);
  if (found == fetches_.end() || !found->second.run) return std::nullopt;
  return RunValues{found->second.run};
}

}  // namespace quorra::rank
