#pragma once

#include <optional>

#include "client/transport/retention.h"
#include "protocol/wire/channel.h"

namespace quorra::client {

// One sender's stream of values to one server rank, which is the primary or the keeper of some of
// its shards. It has a link that is redialled when it fails, a cursor for each granted shard, and a
// short queue. A rank that is slow holds up no other stream.
class RankStream {
 public:
  struct Handlers {
    std::function<wire::OpenStream()> make_opening;
    // May destroy the stream.
    std::function<void(const wire::Routes&)> on_routes = [](const auto&) {};
    // The slabs of `shard` below `sequence` have left this process.
    std::function<void(ShardId shard, uint32_t sequence)> on_flushed = [](auto, auto) {};
    // The same are about to be queued. Returns whether any stream has queued them before.
    std::function<bool(ShardId shard, uint32_t sequence)> on_queued = [](auto, auto) {
      return false;
    };
    // The rank wants values that are no longer kept, or cannot be read. The latter is `doubtful`.
    std::function<void(const std::string& reason, bool doubtful)> on_lost = [](const auto&, bool) {
    };
    Task on_closed = [] {};
  };

  // `unbuffered`: the attempt is one that ranks never evict.
  RankStream(Loop& loop, Network& network, Address rank, const Retention& retention,
             bool unbuffered, Handlers handlers);

  // Sends what is granted and new, as fast as the link takes it.
  void pump();
  // Call now and then. Redials a link that has long been silent.
  void check_pulse();
  void repeat_opening();

  // The rank has spoken lately on the present link, or the first link is still young.
  bool healthy() const;
  // The first of those.
  bool answers() const { return has_spoken_ && healthy(); }
  const Address& rank() const { return rank_; }
  size_t granted_shards() const { return cursors_.size(); }

 private:
  struct Cursor {
    ShardId shard;
    uint32_t next;
  };

  void dial();
  void hang_up();
  void receive(wire::Message& message);
  void accept(const wire::Grant& grant);
  size_t send_frame();
  bool read_back(Retention::Frame& frame);

  Loop& loop_;
  Network& network_;
  const Address rank_;
  const Retention& retention_;
  const bool unbuffered_;
  const Handlers handlers_;
  std::optional<protocol::Channel> channel_;
  std::vector<Cursor> cursors_;  // by shard
  uint32_t failures_ = 0;        // since the rank last spoke
  bool has_spoken_ = false;
  std::shared_ptr<Retention::Frame> spilled_;  // that is being read, or has been
  bool reading_ = false;
  Lifetime lifetime_;
};

}  // namespace quorra::client
