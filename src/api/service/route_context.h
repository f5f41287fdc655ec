#pragma once

#include <thread>

#include "api/service/answer_cache.h"
#include "api/service/lease_book.h"
#include "api/service/ledger_json.h"
#include "api/service/long_lists.h"
#include "api/service/study_info.h"
#include "platform/os/os_network.h"

namespace quorra::api {

// Long enough to gather one answer, or to fill a page.
using wire::kBriefPin;

// What the routes work with: the ledger, the ranks and a thread for heavy work. Use it on the
// coordinator's loop. If a callback throws, or the ledger cannot be had, the call is answered with
// that error.
class RouteContext {
 public:
  using LedgerStep = std::function<void(const protocol::LedgerState&)>;
  using MakeQuery = std::unique_ptr<Query> (*)(const StudyInfo&, const Call&);

  // `reclaim` is as for AnswerCache.
  RouteContext(const StudyInfo& study_info, const Credentials& credentials, Loop& coordinator_loop,
               coordinator::Coordinator& coordinator, Task reclaim);
  ~RouteContext();

  // Runs `step` with the published ledger. If that cannot be had, the answer is 503, unless
  // `otherwise` is given to run in its place.
  void read(const CallPtr& call, LedgerStep step, Task otherwise = {});
  void submit(const CallPtr& call, std::vector<protocol::Operation> operations, LedgerStep step);
  // The bookmark for an answer that is made from this ledger.
  std::string bookmark(const protocol::LedgerState& ledger) const;
  // That of the entry that began the epoch. After a restore, the same epoch has another.
  std::string bookmark(const protocol::LedgerState& ledger, Epoch epoch) const;
  // A snapshot of the epoch that the call names, or else of the newest. Pins that epoch.
  Snapshot snapshot(const Call& call, const protocol::LedgerState& ledger, Duration pin_lifetime);
  // That, with the study's weights. They may have to be parsed, so keep it off the leader's loop.
  Snapshot with_weights(Snapshot snapshot, const Call& call) const;
  // Asks the ranks to keep a recent epoch in memory, so that its readers need no replay of the log.
  void keep_in_memory(const Snapshot& snapshot);
  // Also tells the gatherer.
  std::shared_ptr<const Placement> share_placement(const protocol::LedgerState& ledger);
  // Answers the call by gathering from the ranks.
  void answer_query(const CallPtr& call, MakeQuery make);

  // Runs `step` on a thread where it holds nothing up.
  void offload(const CallPtr& call, Task step);
  // Runs `step` on the coordinator's loop. Any thread may call it.
  void after(Duration delay, const CallPtr& call, Task step);

  coordinator::Health health() const { return coordinator_.health(); }
  void note_launcher(const std::string& owner) { coordinator_.note_launcher(owner); }
  void note_unreachable(const std::string& leader) { coordinator_.note_unreachable(leader); }
  // No connection could be opened to that leader's API. Any thread may call it.
  void note_failed_relay(const std::string& leader);
  // Whether that has just happened.
  bool relay_has_failed(const std::string& leader) const;
  Json count_runs(const protocol::LedgerState& ledger) { return tally.count(ledger, health()); }
  const AnswerCache::Counts& answer_counts() const { return answer_cache_.counts(); }

  const StudyInfo& study_info;
  const Credentials credentials;
  LongLists long_lists;
  RunTally tally;
  Manifests manifests;
  LeaseBook lease_book;
  std::vector<std::weak_ptr<const Call>> waiting_viewers;  // for news of attempts
  std::map<uint64_t, protocol::Piece> pieces;  // that were sent for a proposal, by checksum
  std::weak_ptr<const void> defining;          // while one is on its way into the ledger
  // Each lasts until the ledger has answered it.
  std::vector<std::weak_ptr<const std::vector<protocol::Claim>>> claims_under_way;
  std::map<RunId, Time> claim_renewals;  // when the owner of each run's last claim last called

 private:
  void gather(const CallPtr& call, MakeQuery make, Snapshot snapshot);
  coordinator::Coordinator::Reader reader(const CallPtr& call, LedgerStep step, Task otherwise);
  void follow(const protocol::LedgerState& ledger);
  void refresh_placement();
  void note_unreadable(const std::vector<Address>& holders, Time since);

  Loop& coordinator_loop_;
  coordinator::Coordinator& coordinator_;
  uint64_t term_ = 0;
  std::shared_ptr<const Placement> placement_;
  Epoch kept_in_memory_ = 0;  // the last for which that was asked
  Time kept_at_;
  const std::shared_ptr<const void> keeping_ =
      std::make_shared<int>();  // each such request shares it
  std::string relay_failed_to_;
  Time relay_failed_at_;
  Ticker lease_ticker_{coordinator_loop_, 1s, [this] { lease_book.pass_a_second(); }};
  Lifetime lifetime_;

  OsLoop loop_;
  OsNetwork network_;
  Gatherer gatherer_;
  AnswerCache answer_cache_;
  std::thread thread_;
};

// The one that the call names, or else the newest. Throws a 404 if it is yet to come.
Epoch epoch_asked(const Call& call, const protocol::LedgerState& ledger);

// For a coordinator that cannot show the ledger: words to follow "waiting for".
std::string waiting_for(const coordinator::Health& health);
http::Error unavailable(const coordinator::Health& health);

}  // namespace quorra::api
