#include "rank/herald.h"

#include "study/timeouts.h"

namespace quorra::rank {

Herald::Herald(Loop& loop, Network& network, Contacts& contacts, RankName rank,
               std::function<Duration()> work_done)
    : word_{std::move(rank)},
      work_done_(std::move(work_done)),
      leader_(loop, network, contacts, {[this] { speak(); }, [](wire::Message&) {}},
              protocol::LeaderLink::Caller::kRank),
      ticker_(loop, study::kReportPeriod, [this] { speak(); }) {}

void Herald::speak() {
  const Duration work = work_done_();
  if (std::exchange(work_seen_, work) != work) leader_.send(word_);
}

}  // namespace quorra::rank
