#pragma once

#include <atomic>

#include "api/service/query.h"

namespace quorra::api {

// Gathers each answer once, however many ask for it, and keeps it for those who ask soon after.
// Answers that are being gathered, kept or sent share one budget of memory.
class AnswerCache {
 public:
  // Gets the response, or else an error.
  using Receiver = std::function<void(const http::Response&)>;

  // How many recent epochs may be gathered from at once. A rank keeps an epoch's state in memory
  // for as long as Reads of it are queued, so this bounds what viewers can add to its memory.
  // Queries that hold no states are exempt, or a quick one would wait here for two slow ones.
  static constexpr size_t kMostRecentEpochs = 2;

  // `reclaim` is called while memory is short, to take some back from viewers who are not reading.
  AnswerCache(Loop& loop, Gatherer& gatherer, size_t budget, Task reclaim);

  // Queries with the same `question` and epoch must give the same body. Throws http::Error.
  //
  // If there is no room to begin now, `ask_again` is called in place of `receiver`: when there may
  // be room, or within a second. The caller should then take a new snapshot, since a recent epoch
  // is cheaper to answer from.
  void get(const std::string& question, Snapshot snapshot, std::unique_ptr<Query> query,
           Receiver receiver, Task ask_again);

  struct Counts {
    std::atomic<uint64_t> gathered = 0;
    std::atomic<uint64_t> shared = 0;
    std::atomic<size_t> bytes = 0;
  };
  // Any thread may read them.
  const Counts& counts() const { return *counts_; }

 private:
  using Key = std::pair<Epoch, std::string>;
  struct Work {
    Key key;
    Snapshot snapshot;
    std::unique_ptr<Query> query;
    size_t memory = 0;
    std::vector<Receiver> receivers;
    Buffer body;
    std::optional<http::Error> error;
  };
  struct Kept {
    http::Response response;
    Time used;
  };
  struct Waiting {
    size_t memory = 0;
    bool recent = false;
    Task ask_again;
  };

  bool has_turn(bool recent, std::optional<Epoch> epoch) const;
  bool make_room(size_t bytes);
  void gather(const std::shared_ptr<Work>& work);
  void gather(const std::shared_ptr<Work>& work, std::vector<wire::Read> reads);
  void finish(Work& work);
  void wake_waiting();
  void tick();

  Loop& loop_;
  Gatherer& gatherer_;
  size_t budget_;
  Task reclaim_;
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
  std::map<Key, std::shared_ptr<Work>> gathering_;
  std::map<Key, Kept> kept_;
  std::vector<Waiting> waiting_;
  Deferred recheck_;
  Ticker ticker_;
};

}  // namespace quorra::api
