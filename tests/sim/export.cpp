#include "sim/export.h"

namespace quorra::simulated {
namespace {

// Ranks keep only the few pins that end last, so it is as long as any viewer's.
constexpr Duration kPin = 80s;
// A rank measures its disk this often.
constexpr Duration kTimeToFindRoom = 5s;

}  // namespace

Export::Export(SimulatedStudy& study) : study_(study) { renew(); }

void Export::renew() {
  if (ended()) return;
  study_.viewer.submit({}, std::bind_front(&Export::read, this));
  study_.world.after(1s, [this] { renew(); });
}

void Export::read(const protocol::LedgerState& ledger, coordinator::Coordinator& leader) {
  if (!view_) {
    view_ = View{ledger.epoch(), ledger.at(ledger.epoch()).proposal};
    for (ShardId shard = 0; shard < ledger.shards(); ++shard) unread_[shard];
    pinned_at_ = study_.world.now();
    term_ = leader.health().term;
    times_harmed_ = study_.checker.times_harmed();
    gave_up_ = !study_.checker.harmed().empty();
  }
  const auto is_draining = [](const auto& member) { return member.second.draining; };
  gave_up_ = gave_up_ || leader.health().term != term_ ||
             study_.checker.times_harmed() != times_harmed_ ||
             std::ranges::any_of(ledger.members(), is_draining);
  if (ended()) return;
  leader.pin(view_->epoch, kPin);
  ++rounds_;
  for (auto& [shard, holders] : unread_) {
    holders.insert(ledger.holders(shard).begin(), ledger.holders(shard).end());
    for (const RankName& holder : holders) {
      const RankMachine* rank = &*std::ranges::find(study_.ranks, holder, &RankMachine::name);
      study_.viewer.read(*view_, shard, 0, ledger.members().at(holder).card.address,
                         [this, rank, id = shard](wire::Answer::Status status, ByteView) {
                           gave_up_ |= status == wire::Answer::Status::kGone &&
                                       rank->short_of_disk_until > pinned_at_ - kTimeToFindRoom &&
                                       unread_.contains(id);
                           if (status == wire::Answer::Status::kOk) unread_.erase(id);
                         });
    }
  }
}

}  // namespace quorra::simulated
