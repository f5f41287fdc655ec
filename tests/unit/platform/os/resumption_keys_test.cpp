#include "platform/os/resumption_keys.h"

#include <gmock/gmock.h>

namespace quorra::inline platform {
namespace {

constexpr Duration kLifetime = ResumptionKeys::kLifetime;

// The two machines' clocks differ.
class Resumption : public testing::Test {
 protected:
  Resumption() { node.make_one_if_empty(); }

  Time now;
  ResumptionKeys node{[this] { return now; }}, solver{[this] { return now + 1000min; }};
};

TEST_F(Resumption, NobodyIsToldAKeyWhoseTimeIsUp) {
  const ResumptionKeys::Key first = node.preferred().value();
  const auto holds_first = testing::HasSubstr(std::string(text_of(first.secret)));
  EXPECT_THAT(std::string(text_of(node.told())), holds_first);
  now += kLifetime;
  EXPECT_THAT(std::string(text_of(node.told())), testing::Not(holds_first));
  EXPECT_FALSE(node.find(first.name));
}

TEST_F(Resumption, ASolverStillResumesAfterDaysWithoutANewLink) {
  now += kLifetime * 3 / 4;
  solver.learn(node.told(), true);
  for (const Duration wait : {kLifetime / 2, 100 * kLifetime}) {
    now += wait;
    const ResumptionKeys::Key offered = solver.preferred().value();
    EXPECT_EQ(node.find(offered.name).value().secret, offered.secret);
  }
}

TEST_F(Resumption, TellingAKeyToAndFroDoesNotLengthenItsLife) {
  const ResumptionKeys::Name first = node.preferred().value().name;
  for (int i = 0; i < 10; ++i) {
    const Bytes slow = node.told();
    now += kLifetime / 20;
    solver.learn(slow, true);
    node.learn(solver.told(), true);
  }
  now = Time() + kLifetime;
  EXPECT_FALSE(node.find(first));
}

}  // namespace
}  // namespace quorra::inline platform
