#include "rank/handoff_fetcher.h"

#include <gtest/gtest.h>

#include "simulated/disk.h"
#include "unit/client/transport/fake_server.h"

namespace quorra::rank {
namespace {

constexpr uint64_t kStudy = 42;
constexpr wire::HandoffId kHandoff = {7, 0};

// A late primary, and the two keepers of the handoff that it needs. It is itself the second.
class TwoKeepers : public testing::Test {
 protected:
  TwoKeepers() {
    protocol::Entry founding{.term = 1};
    for (const RankName& name : names) {
      const Address address = name + ":1";
      founding.operations.emplace_back(protocol::Register{{name, address, name}, 1});
      keepers.try_emplace(name, fabric, address);
      channels.try_emplace(name, node.connect(address),
                           protocol::Channel::Handlers{[](wire::Message&, const Buffer&) {},
                                                       [](const std::string&) {}});
    }
    context.ledger.append(founding);
    context.directive.handoffs = {{kHandoff, names}};
  }

  static study::Layout make_layout() {
    study::Layout layout{.places = {{.cells = 1 << 20}}, .fields = {{.steps = 1}}};
    layout.cut(1 << 20, 1);
    return layout;
  }

  std::vector<RankName> asked_within(Duration span) {
    for (const Time end = world.now() + span; world.now() < end; world.run_for(100ms))
      fetcher.reconcile();
    std::vector<RankName> asked;
    for (auto& [name, keeper] : keepers) {
      if (!keeper.take<wire::GetHandoff>().empty()) asked.push_back(name);
    }
    return asked;
  }

  const std::vector<RankName> names = {"first", "second"};
  simulated::World world{1};
  simulated::Fabric fabric{world};
  simulated::Node node{fabric, "primary:1"};
  simulated::SimulatedDisk disk{world};
  RankContext context{.loop = node,
                      .network = node,
                      .config = {.card = {"second"}, .study_id = kStudy, .layout = make_layout()},
                      .volume = {disk, kStudy, 1},
                      .changed = [] {},
                      .hurry = [] {}};
  std::map<RankName, client::FakeServer> keepers;
  std::map<RankName, protocol::Channel> channels;
  HandoffFetcher fetcher{context, [this](const RankName& name) { return &channels.at(name); }};
};

TEST_F(TwoKeepers, OneWhoseAnswerWasPassedOverForABadOneIsAskedAgain) {
  ASSERT_EQ(asked_within(5s), names);
  for (const RankName& name : names) fetcher.receive(name, {kHandoff}, {});
  EXPECT_EQ(asked_within(5s), names);
}

TEST_F(TwoKeepers, ItsOwnCopyIsAskedForFirst) {
  EXPECT_EQ(asked_within(500ms), std::vector<RankName>{"second"});
  EXPECT_EQ(asked_within(2s), std::vector<RankName>{"first"});
}

// A run's values have 4 MB here.
TEST_F(TwoKeepers, MoreAreAskedForAtOnceWhenTheyProveSmall) {
  context.directive.handoffs.clear();
  for (Token token = 1; token <= 100; ++token)
    context.directive.handoffs.push_back({{token, 0}, {"first"}});
  const auto newly_asked = [&] {
    fetcher.reconcile();
    world.run_for(100ms);
    return keepers.at("first").take<wire::GetHandoff>().size();
  };
  EXPECT_EQ(newly_asked(), 8);
  fetcher.receive("first", {{1, 0}}, Buffer::copy_of(Bytes(200'000)));
  EXPECT_EQ(newly_asked(), 64 - 7);
}

}  // namespace
}  // namespace quorra::rank
