#include "cluster/etcd/membership.h"

#include <gmock/gmock.h>

namespace quorra::cluster {
namespace {

const EtcdPeers kFive{{"a", ""}, {"b", ""}, {"c", ""}, {"d", ""}, {"e", ""}};

ManagerStatus wiped(const std::string& name) { return {name, uint64_t(name[0]), "new-" + name}; }
ManagerStatus running(const std::string& name, bool serving) {
  return {name, uint64_t(name[0]), "url-" + name, Generation{1, 1}, serving};
}

std::vector<EtcdMember> members(std::string_view names) {
  std::vector<EtcdMember> all;
  for (char name : names) all.push_back({uint64_t(name), {name}, std::string("url-") + name});
  return all;
}

// As the first of `heard` sees them.
ManagerView view_of(const std::vector<ManagerStatus>& heard) { return {kFive, heard[0], heard}; }

TEST(Membership, FoundingTakesAWipedMajorityAndNoSignOfLife) {
  EXPECT_TRUE(view_of({wiped("a"), wiped("b"), wiped("c")}).should_found());
  EXPECT_FALSE(view_of({wiped("a"), wiped("b"), running("c", false)}).should_found());
  EXPECT_FALSE(view_of({wiped("a"), wiped("b"), wiped("c"), running("d", true)}).should_found());
}

TEST(Membership, AGenerationHasSlotsForTheAbsentToo) {
  const JoinTicket ticket = view_of({wiped("a"), wiped("b"), wiped("c")}).founding_ticket(7);
  EXPECT_THAT(ticket.cluster, testing::MatchesRegex("a=new-a,b=new-b,c=new-c,d=.*,e=.*"));
  EXPECT_THAT(ticket.incarnations, testing::ElementsAre('a', 'b', 'c'));
}

TEST(Membership, AtMostOneSlotIsEverMissing) {
  const std::vector heard{running("a", true), running("b", true), running("c", true), wiped("d"),
                          wiped("e")};
  EXPECT_EQ(view_of(heard).next_change(members("abcde")).remove, 'd');
  const MemberChange next = view_of(heard).next_change(members("abce"));
  EXPECT_FALSE(next.remove);
  EXPECT_EQ(next.add.value().name, "d");
}

TEST(Membership, ASilentManagerKeepsItsSlotAndOneThatIsCutOffKeepsItsData) {
  EXPECT_EQ(view_of({running("a", true), wiped("e")}).next_change(members("abcde")).remove, 'e');
  EXPECT_FALSE(view_of({running("a", false), wiped("b")}).should_give_up(1h));
  EXPECT_TRUE(view_of({running("a", false), wiped("b"), wiped("c")}).should_give_up(5s));
}

}  // namespace
}  // namespace quorra::cluster
