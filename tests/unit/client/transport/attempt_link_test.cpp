#include "client/transport/attempt_link.h"

#include <gmock/gmock.h>

#include "fake_server.h"
#include "simulated/directory.h"

namespace quorra::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct Attempting : testing::Test {
  Attempting() { world.run_for(100ms); }

  void tell(FakeServer& leader, const wire::Message& message) {
    leader.say(message);
    world.run_for(100ms);
  }

  simulated::World world{1};
  simulated::Fabric fabric{world};
  simulated::Node solver{fabric, "solver"};
  FakeServer first{fabric, "first"}, second{fabric, "second"};
  simulated::SimulatedContacts contacts{{"first"}};
  std::vector<std::string> events;
  AttemptLink link{solver,
                   solver,
                   contacts,
                   {{.run = 3, .token = 7}},
                   {[this](const wire::Admitted&) { events.push_back("admitted"); },
                    [this](const Directions&) { events.push_back("directions"); },
                    [this](const wire::Outcome&) { events.push_back("outcome"); }}};
};

TEST_F(Attempting, RetryLaterIsHonoured) {
  EXPECT_THAT(first.take<wire::Attach>(), SizeIs(1));
  tell(first, wire::RetryLater{5000});
  world.run_for(4s);
  EXPECT_THAT(first.take<wire::Attach>(), IsEmpty());
  world.run_for(1s);
  EXPECT_THAT(first.take<wire::Attach>(), SizeIs(1));
}

TEST_F(Attempting, NewLeaderLearnsOfTheSealAndGivesTheOutcome) {
  tell(first, wire::Admitted{1});
  link.advance(4);
  link.seal();
  tell(first, wire::Redirect{"second"});
  const auto reports = second.take<wire::Progress>();
  ASSERT_THAT(reports, SizeIs(1));
  EXPECT_TRUE(reports[0].first.sealed);

  tell(second, wire::Admitted{1});
  tell(second, wire::Outcome{true, 9});
  world.run_for(10s);
  EXPECT_THAT(events, ElementsAre("admitted", "directions", "outcome"));
  EXPECT_EQ(first.links + second.links, 2);
}

TEST_F(Attempting, RepeatedOrderWakesTheOtherSendersOnlyOnce) {
  tell(first, wire::Admitted{1});
  link.seal();
  tell(first, wire::HandOff{{{"keeper", {2}}}});
  tell(first, wire::HandOff{{{"keeper", {2}}}});
  tell(first, wire::HandOff{});
  EXPECT_THAT(events, ElementsAre("admitted", "directions", "directions"));
}

TEST_F(Attempting, TellsEachLeaderTheFurthestThatItHasSeenPublished) {
  tell(first, wire::Admitted{.attempt = 1, .published = {5, 1, 55}});
  tell(first, wire::Coordinators{{"first"}, {9, 1, 99}});
  tell(first, wire::Coordinators{{"first"}, {}});
  tell(first, wire::Redirect{"second"});
  const auto attaches = second.take<wire::Attach>();
  ASSERT_THAT(attaches, SizeIs(1));
  EXPECT_EQ(attaches[0].first.seen, (protocol::Head{9, 1, 99}));

  tell(second, wire::Behind{});
  EXPECT_THAT(link.trouble(), testing::HasSubstr("behind"));
}

TEST_F(Attempting, NewLeaderLearnsWhyItWasAbandoned) {
  link.abandon("cell 5 is missing");
  tell(first, wire::Redirect{"second"});
  const auto abandons = second.take<wire::Abandon>();
  ASSERT_THAT(abandons, SizeIs(1));
  EXPECT_EQ(abandons[0].first.reason, "cell 5 is missing");
}

}  // namespace
}  // namespace quorra::client
