#pragma once

#include <atomic>

#include "query/inquiry.h"

namespace quorra::query {

// Gathers each answer once, however many ask for it, and keeps it for those who ask soon after.
// Answers that are being gathered, kept or sent share one budget of memory.
class Answers {
 public:
  // Gets the response, or else an error.
  using Receiver = std::function<void(const http::Response&)>;

  // `reclaim` is called while memory is short, to take some back from viewers who are not reading.
  Answers(Loop& loop, Gatherer& gatherer, size_t budget, Task reclaim);

  // Inquiries with the same `question` and epoch must give the same body. Throws http::Error.
  void get(const std::string& question, Snapshot snapshot, std::unique_ptr<Inquiry> inquiry,
           Receiver receiver);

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
    std::unique_ptr<Inquiry> inquiry;
    size_t memory = 0;
    Time asked;
    Buffer body;
    std::optional<http::Error> error;
  };
  struct Kept {
    http::Response response;
    Time used;
  };

  void admit_waiting();
  bool make_room(size_t bytes);
  void gather(const std::shared_ptr<Work>& work);
  void finish(Work& work);
  void deliver(const Key& key, const http::Response& response);
  void tick();

  Loop& loop_;
  Gatherer& gatherer_;
  size_t budget_;
  Task reclaim_;
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
  std::map<Key, std::vector<Receiver>> receivers_;
  std::multimap<size_t, std::shared_ptr<Work>> waiting_;  // for memory; the smallest goes first
  size_t gathering_ = 0;
  std::map<Key, Kept> kept_;
  Deferred recheck_;
  Ticker ticker_;
};

}  // namespace quorra::query
