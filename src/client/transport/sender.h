#pragma once

#include <map>
#include <optional>
#include <set>

#include "client/transport/directions.h"
#include "client/transport/forecast.h"
#include "client/transport/leader_request.h"
#include "client/transport/rank_stream.h"
#include "client/transport/spiller.h"
#include "study/slab_size.h"

namespace quorra::client {

// Gets one block of one admitted attempt to the block's primaries, whoever they are and however
// often they fail or evict it, and to any keepers that the leader names. It knows nothing of the
// outcome: destroy it when that arrives.
class Sender {
 public:
  struct Options {
    Token token = 0;
    study::ShardRange block;
    // Set if and only if the attempt is unbuffered. Slabs that have been sent are then dropped,
    // oldest first, while more than this is kept; if one is wanted again, the attempt is abandoned.
    std::optional<uint64_t> keep_bytes;
    // Optional. Told the size of each dropped slab. Must not destroy the sender.
    std::function<void(size_t bytes)> on_dropped;
    uint32_t concurrency = 0;                    // see Forecast
    std::optional<Spiller::Options> spill = {};  // never for an unbuffered attempt
    // Asked if the spill is needed and has no file. If it sees to it that the run's next attempt is
    // unbuffered, this one is given up at no cost. Otherwise the spill has failed.
    std::function<bool()> may_begin_again_unbuffered = [] { return false; };
    uint64_t most_kept_code_bytes = study::kMostKeptCodeBytes;  // in one shard
  };

  // `layout` must outlive the sender. `routes` are those of the admission.
  Sender(Loop& loop, Network& network, Contacts& contacts, const study::Layout& layout,
         const wire::Routes& routes, Options options);

  // Whether some rank that it should be sending to is not answering.
  bool lacks_a_link() const;
  const Retention& retention() const { return retention_; }

  // Every sender of a run is given the slabs in the same order. Those of one call share writes.
  void add(std::vector<SlabValues> slabs);
  // They may have been long on their way, so routes that are older than its own are ignored.
  void follow(const Directions& directions);

 private:
  void route(const wire::Routes& routes);
  void do_without_disk(const std::string& why);
  bool admits_kept_codes(const SlabValues& slab);
  void follow_forecast();
  bool has_shrunk_enough();
  void open_streams();
  void hand_off(const wire::HandOff& order);
  RankStream::Handlers primary_handlers();
  void check_streams();
  void ask_for_routes();
  void send_scout(const wire::Routes& routes);
  void note_flushed(ShardId shard, uint32_t sequence);
  bool note_queued(ShardId shard, uint32_t sequence);
  void drop_surplus();
  void give_up(const std::string& reason, bool doubtful);
  void abandon(const wire::Abandon& abandon);

  Loop& loop_;
  Network& network_;
  Contacts& contacts_;
  const Options options_;
  const study::Layout& layout_;
  // The fields with the most steps show how far the run has got.
  const uint32_t steps_;
  const uint32_t longest_fields_;
  uint32_t their_slabs_ = 0;
  Retention retention_;
  std::optional<Spiller> spiller_;
  Forecast forecast_;
  bool due_;
  Time announced_finish_;
  uint64_t announced_codes_;  // the total of the last bound that was sent for its own sake
  std::set<Address> primaries_;
  std::vector<uint32_t> flushed_;     // for each shard of the block
  std::vector<uint32_t> queued_;      // likewise, by any stream
  std::vector<uint64_t> kept_codes_;  // likewise, in bytes
  uint64_t routes_version_;
  size_t routed_shards_ = 0;
  std::map<Address, RankStream> streams_;  // to primaries, while due
  std::map<std::pair<Address, std::vector<ShardId>>, RankStream> handoffs_;  // by keeper and shards
  std::optional<RankStream> scout_;  // to a rank that it does not need
  Time scout_after_ = Time::max();   // if none of its primaries has answered by then
  Time doubt_routes_at_;
  bool asking_ = false;
  Duration troubled_for_{};
  std::optional<LeaderRequest<wire::Routes>> routes_request_;
  bool gave_up_ = false;
  std::optional<LeaderRequest<wire::Outcome>> abandon_request_;
  Deferred dropper_;
  Ticker watchdog_;
  Lifetime lifetime_;
};

}  // namespace quorra::client
