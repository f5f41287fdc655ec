#pragma once

#include <array>
#include <condition_variable>
#include <mutex>

#include "client/io_thread.h"
#include "client/transport/sender.h"
#include "study/directory/directory.h"

namespace quorra::client {

// Does one MPI rank's talking to the servers, on a background thread. The solver's thread only
// queues requests, and reads the News. Only wait(), kept_from() and the destructor block.
class AsyncTransport {
 public:
  struct News {
    std::optional<wire::Admitted> admitted;
    std::optional<wire::Outcome> outcome;
    std::optional<wire::Parameters> parameters;
    std::optional<Directions> directions;  // until they are taken
    uint64_t dropped_bytes = 0;            // from memory
    bool spill_failed = false;
    std::string trouble;      // why no leader answers, as of a moment ago; empty while one does
    bool study_gone = false;  // its directory has been deleted or replaced
  };

  explicit AsyncTransport(const study::StudyDirectory& directory);
  // Closes every link, and frees what was kept.
  ~AsyncTransport();

  // For the run's first MPI rank. Attaching again does nothing.
  void attach(const wire::Attach& attempt);
  void seal(std::vector<uint32_t> rounded_fields, std::vector<protocol::PlaceMesh> places);
  // The run has made progress, although no slab shows it. `share` is as in wire::Progress.
  void note_unkept_send(std::optional<float> share);
  // What the leader has said since the last call, which every sender must be told to follow.
  std::optional<Directions> take_directions();
  bool has_directions() const { return has_directions_; }

  // For senders. See Sender and Outbox.
  void start_sending(const wire::Routes& routes, Sender::Options options);
  void add(SlabValues slab, bool urgent);
  void follow(Directions directions);
  // The slabs that have been added, from this one on; or none, if the attempt is over. It waits for
  // the background thread. Not for an unbuffered attempt.
  std::vector<KeptSlab> kept_from(uint32_t sequence);

  // For any process. The leader's answer arrives as News::parameters.
  void ask_for_parameters(RunId run);
  // For any MPI rank. The leader's answer arrives as News::outcome.
  void abandon(const wire::Abandon& abandon);
  // The same, but safe in a signal handler. It waits up to `timeout` for the answer.
  void abandon_in_handler(Token token, std::string_view reason, Duration timeout);

  // There is an outcome, or the background thread has failed. It takes no lock.
  bool is_over() const { return has_outcome_ || io_thread_->faulted(); }
  // Returns whether `wanted` came true within `timeout`. It is called under a lock, and may copy
  // what it needs. Throws Failure if the background thread has.
  bool wait(Duration timeout, const std::function<bool(const News&)>& wanted);

 private:
  struct Links;

  void post(Task task) { io_thread_->loop().after({}, std::move(task)); }
  void update_news(const std::function<void(News&)>& change);
  void look_for_trouble();
  void check_descriptors(Token token);
  void abandon_now(const wire::Abandon& abandon);
  void conclude(const wire::Outcome& outcome);

  const std::shared_ptr<IoThread> io_thread_;
  std::unique_ptr<Links> links_;  // the background thread's, all but its outbox
  std::mutex mutex_;
  std::condition_variable changed_;
  News news_;
  std::atomic<bool> has_outcome_ = false, has_directions_ = false;  // as news_ has
  bool closed_ = false, has_heard_a_handler_ = false;
  std::array<char, 256> handlers_reason_{};
  std::atomic<Token> handlers_token_ = 0;  // set after that, and taken by the background thread
  Bytes room_to_close_ = Bytes(4096);      // since the destructor allocates, and must not throw
};

}  // namespace quorra::client
