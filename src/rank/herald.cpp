#include "rank/herald.h"

#include "study/timeouts.h"

namespace quorra::rank {

Herald::Herald(Loop& loop, Network& network, Contacts& contacts, RankName rank)
    : word_{std::move(rank)},
      leader_(loop, network, contacts, {[this] { speak(); }, [](wire::Message&) {}},
              protocol::LeaderLink::Caller::kRank),
      ticker_(loop, study::kReportPeriod, [this] { speak(); }) {}

}  // namespace quorra::rank
