#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/wire/inbound_channels.h"
#include "protocol/wire/run_sizes.h"
#include "rank/context.h"
#include "rank/staged_run.h"
#include "rank/store/handoff_files.h"

namespace quorra::rank {

// Keeps handoffs, for any shard: takes them from solvers, syncs them, serves them to late
// primaries, and deletes each once all of the shard's holders have its epoch.
class Keeper {
 public:
  // Reads the newest handoffs on the disk, and so blocks. It reads the others while it serves, and
  // reports none before it has checked all its bytes (journal/many-handoffs.md).
  Keeper(RankContext& context, protocol::InboundChannels& inbound);

  // Hangs up on the sender if there are `most_senders` already.
  void receive(protocol::ChannelId channel_id, const wire::OpenStream& opening,
               size_t most_senders);
  bool hears(protocol::ChannelId channel_id) const { return senders_.contains(channel_id); }
  // Only from a channel that it hears.
  void receive(protocol::ChannelId channel_id, const wire::Values& values, const Buffer& payload);
  void receive(protocol::ChannelId channel_id, const wire::GetHandoff& request);
  void forget(protocol::ChannelId channel_id);
  // `caught_up`: the published ledger has this process's Register. `room_for_copies` is left free.
  void reconcile(bool caught_up, uint64_t room_for_copies);
  void heartbeat();
  // An earlier process's file, which has only now been seen, or has grown.
  void read_again(const std::string& file) { unreadable_[file].may_hold_others = true; }

  // Lists the handoffs that have come or gone since the last call, or else all that it keeps.
  void report(wire::Report& report, bool only_changes);
  bool has_news() const { return !changes_.empty(); }
  // The budget has been used up, and the late shards have not caught up since.
  bool shut() const { return shut_; }
  // Whether any handoff is arriving, or has yet to be synced.
  bool busy() const { return !arrivals_.empty(); }
  // Whether some files have not been read yet, or cannot be now, and may still be needed.
  bool has_unread() const { return !unread_.empty() || !unreadable_.empty(); }
  bool empty() const {
    return kept_.empty() && arrivals_.empty() && unused_.empty() && protected_.empty() &&
           !has_unread();
  }

 private:
  struct Sender {
    wire::OpenStream opening;
    uint64_t newest_granted = 0;  // the highest serial number in its last Grant
  };
  // A handoff that has been given room, until it is synced.
  struct Arrival {
    uint64_t serial = 0;
    std::shared_ptr<StagedRun> run;
    uint64_t bytes = 0;  // at most
    Time offered_at;     // when a sender last had it on its list
    bool writing = false;
  };

  struct UnreadableFile {
    std::vector<wire::HandoffId> handoffs;  // that this process had reported
    uint64_t least_bytes = 0;               // where the last of those ends
    std::optional<Epoch> last_epoch;        // that may have been committed on that word
    bool may_hold_others = false;           // which only an earlier process had reported
  };

  using Runs = std::map<wire::HandoffId, std::shared_ptr<StagedRun>>;

  uint64_t most_bytes(ShardId shard, uint64_t code_bytes) const;
  bool spent(wire::HandoffId id, bool caught_up) const;
  bool wanted(wire::HandoffId id) const;
  bool has_disk_for(uint64_t bytes) const;
  // Only these change `kept_`.
  void add(wire::HandoffId id, const HandoffExtent& extent);  // unless it has that one already
  HandoffExtents::iterator drop(HandoffExtents::iterator handoff);
  void delete_spent(bool caught_up);
  void drop_unwanted_arrivals();
  void grant(protocol::ChannelId channel_id, Sender& sender);
  bool is_arriving(Token token) const;
  void write_arrived(Token token);
  void write(const Runs& runs);
  // Passes on nothing, and forgets the handoff, if it is damaged.
  void read(wire::HandoffId id, std::function<void(const Buffer&)> done);
  void note_damage(wire::HandoffId id, const std::string& file);
  // Keeps the sound ones, and sets aside each of these files that was not read to its end.
  void take(const FoundHandoffs& found, const std::set<std::string>& names);
  void remove_unused();
  void read_unread();
  void note_last_copies();
  void scrub_next();
  bool is_needless(UnreadableFile& file) const;
  void retry_unreadable();

  RankContext& context_;
  protocol::InboundChannels& inbound_;
  const protocol::RunSizes sizes_{context_.config.layout};
  std::map<Token, uint64_t> asked_;  // for each open attempt, the bytes of its largest handoff
  HandoffExtents kept_;
  std::set<wire::HandoffId> changes_;  // since the last report
  Time sweep_at_;
  std::vector<UnreadFile> unread_;  // by this process; their bytes count in file_bytes_
  bool reading_unread_ = false;
  std::map<std::string, UnreadableFile> unreadable_;
  std::set<std::string> unused_;     // files that may have nothing left to keep
  std::set<std::string> protected_;  // those that have not, as far as has been seen
  Time retry_at_;
  std::map<protocol::ChannelId, Sender> senders_;
  std::map<wire::HandoffId, Arrival> arrivals_;
  uint64_t last_serial_ = 0;
  uint64_t file_bytes_ = 0;
  uint64_t arriving_bytes_ = 0;  // counted afresh by each reconcile()
  uint64_t room_for_copies_ = 0;
  bool shut_ = false;
  std::vector<wire::HandoffId> unscrubbed_;  // in this round; the next is the last
  Time scrub_at_;                            // when that one is due
  Duration between_scrubs_{};
  std::vector<ShardId> last_copies_;     // as in the last directive
  std::vector<wire::HandoffId> urgent_;  // to be scrubbed at once, and likewise
  bool scrubbing_ = false;
};

}  // namespace quorra::rank
