#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "platform/http/message.h"
#include "protocol/wire/channel.h"

namespace quorra::api {

struct Placement {
  uint64_t version = 0;
  std::vector<std::vector<Address>> holders;  // of each shard, the primary first
  std::map<RankName, Address> ranks;          // all that have not retired, holders or not
  uint64_t term = 0;  // the versions of two terms may be of different histories
};

// Sends the Reads of a query to the ranks, and collects their answers, all for one epoch. Each Read
// goes to its shard's primary, then to the backups, and round again until a failover has had time
// to finish. If they no longer keep the epoch, its former holders are asked, and then all. A rank
// that speaks but answers nothing may have a hung disk, or just much to do. So the round goes on
// without it, and whichever answer comes first is taken, unless none comes for minutes.
class Gatherer {
 public:
  struct Job {
    Epoch epoch = 0;
    ProposalId proposal = 0;
    std::vector<wire::Read> parts;  // their id, epoch and proposal are set here
    // Called once for each step of each part, in any order. May throw CorruptData.
    std::function<void(size_t part, size_t step_index, ByteView answer)> take;
    // Called once and last, never from inside start(). Without an error, everything was taken.
    std::function<void(std::optional<http::Error>)> done;
  };

  // A round has failed, and none of the shard's holders has been heard since that time.
  using OnUnreadable = std::function<void(const std::vector<Address>& holders, Time since)>;

  // `refresh` asks for a call to learn(), if the placement can be had.
  Gatherer(Loop& loop, Network& network, Task refresh, OnUnreadable on_unreadable = nullptr);

  // Call before the first job. Ignores a placement older than the one that it knows.
  void learn(std::shared_ptr<const Placement> placement);
  void start(Job job);

 private:
  // One job's parts for one rank. Jobs have separate windows, so a long one starves no other.
  struct Window {
    std::deque<size_t> queued;
    size_t sent = 0;
  };
  // One part's round of the holders, and then of the former ones.
  struct Tries {
    uint64_t placement_version = 0;  // when the round began
    std::vector<Address> order;
    size_t holders = 0;  // the first so many of `order`
    size_t count = 0;
    size_t gone = 0;  // holders that no longer keep the epoch
    std::optional<Time> first_failure;
    std::set<Address> overdue;  // passed over in this round or an earlier one, and still awaited
    bool taken = false;
  };
  struct Running {
    Job job;
    size_t unanswered = 0;
    std::vector<Tries> tries;
    size_t most_sent = 0;  // in each window
    std::map<Address, Window> windows;
    std::vector<size_t> resting;  // every holder has failed them, so they wait for the next tick
  };
  struct Sent {
    uint64_t job = 0;
    size_t part = 0;
    Time at;
    bool overdue = false;  // it has left its window
  };
  struct Peer {
    std::optional<protocol::Channel> channel;
    std::map<uint64_t, Sent> sent;  // by Read id
    Time busy_since;                // or its last answer, if that is later
    Time oldest_answered_at;        // when it last answered the oldest of those
    uint64_t newest_answered = 0;   // Read id
    Duration slowest{};             // of its answers
  };

  void begin_round(Running& running, size_t part);
  void send_queued(uint64_t job);
  Peer& peer_at(const Address& address);
  void receive(const Address& address, const wire::Answer& answer, const Buffer& payload);
  void take_answer(const Address& address, Sent sent, const wire::Answer& answer,
                   const Buffer& payload);
  void retry(uint64_t job, size_t part, bool gone, const std::string& reason);
  bool is_stalled(const Address& address) const;
  void pass_over_stuck_reads(const Address& address);
  void lose(const Address& address, const std::string& reason);
  void end(uint64_t job, std::optional<http::Error> error);
  void report_unreadable_shards();
  void tick();

  Loop& loop_;
  Network& network_;
  Task refresh_;
  OnUnreadable on_unreadable_;
  std::shared_ptr<const Placement> placement_;
  std::vector<std::vector<Address>> former_holders_;  // of each shard, the latest first
  std::set<Address> holding_;                         // any shard
  std::set<Address> silent_;                          // asked last, until they are heard again
  std::map<Address, Time> lost_since_;  // holders whose links have failed, until they are heard
  std::set<ShardId> failed_shards_;     // of which a round has failed since the last tick
  std::map<uint64_t, Running> jobs_;
  std::map<Address, Peer> peers_;
  uint64_t next_id_ = 1;
  bool troubled_ = false;         // since the last tick
  std::optional<Ticker> ticker_;  // while anything is awaited
};

}  // namespace quorra::api
