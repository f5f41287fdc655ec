#include "cluster/etcd/membership.h"

#include <gmock/gmock.h>

namespace quorra {
namespace {

const Roster kFive{{"a", ""}, {"b", ""}, {"c", ""}, {"d", ""}, {"e", ""}};

KeeperStatus blank(const std::string& name) { return {name, uint64_t(name[0]), "new-" + name}; }
KeeperStatus running(const std::string& name, bool serving) {
  return {name, uint64_t(name[0]), "url-" + name, Generation{1, 1}, serving};
}

std::vector<EtcdMember> members(std::string_view names) {
  std::vector<EtcdMember> all;
  for (char name : names) all.push_back({uint64_t(name), {name}, std::string("url-") + name});
  return all;
}

// As the first of `heard` sees them.
KeeperView view_of(const std::vector<KeeperStatus>& heard) { return {kFive, heard[0], heard}; }

TEST(Membership, FoundingTakesABlankMajorityAndNoSignOfLife) {
  EXPECT_TRUE(view_of({blank("a"), blank("b"), blank("c")}).should_found());
  EXPECT_FALSE(view_of({blank("a"), blank("b"), running("c", false)}).should_found());
  EXPECT_FALSE(view_of({blank("a"), blank("b"), blank("c"), running("d", true)}).should_found());
}

TEST(Membership, AGenerationHasSeatsForTheAbsentToo) {
  const Offer offer = view_of({blank("a"), blank("b"), blank("c")}).founding_offer(7);
  EXPECT_THAT(offer.cluster, testing::MatchesRegex("a=new-a,b=new-b,c=new-c,d=.*,e=.*"));
  EXPECT_THAT(offer.incarnations, testing::ElementsAre('a', 'b', 'c'));
}

TEST(Membership, AtMostOneSeatIsEverMissing) {
  const std::vector heard{running("a", true), running("b", true), running("c", true), blank("d"),
                          blank("e")};
  EXPECT_EQ(view_of(heard).next_change(members("abcde")).remove, 'd');
  const MemberChange next = view_of(heard).next_change(members("abce"));
  EXPECT_FALSE(next.remove);
  EXPECT_EQ(next.add.value().name, "d");
}

TEST(Membership, ASilentKeeperKeepsItsSeatAndOneThatIsCutOffKeepsItsData) {
  EXPECT_EQ(view_of({running("a", true), blank("e")}).next_change(members("abcde")).remove, 'e');
  EXPECT_FALSE(view_of({running("a", false), blank("b")}).should_give_up(1h));
  EXPECT_TRUE(view_of({running("a", false), blank("b"), blank("c")}).should_give_up(5s));
}

}  // namespace
}  // namespace quorra
