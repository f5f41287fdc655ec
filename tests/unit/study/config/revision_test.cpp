#include "study/config/revision.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "study/config/study_file.h"

namespace quorra::study {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Study with_table(uint32_t count, const std::string& rows, uint32_t cells = 9) {
  return parse_study(fmt::format("name = 'a'\ncells = {}\nsteps = 2\nfields.depth = {{}}\n"
                                 "runs.count = {}\ndesign.table = 't.csv'",
                                 cells, count),
                     "study.toml", "/", "inflow\n" + rows);
}

TEST(Revision, OnlyRowsThatNoRunHasMayChange) {
  const Study before = with_table(2, "1\n2\n3\n4\n");
  const auto edit = [&](uint32_t runs, const std::string& rows) {
    return [=] { check_revision(before, with_table(2, rows), before.fresh_layout(), runs, "/d"); };
  };
  EXPECT_NO_THROW(edit(2, "1\n2\n30\n")());
  EXPECT_NO_THROW(edit(3, "1\n2\n3\n")());
  EXPECT_THAT(edit(0, "1\n20\n"), ThrowsMessage<UserError>(HasSubstr("parameters of run 1")));
  EXPECT_THAT(edit(3, "1\n2\n30\n"), ThrowsMessage<UserError>(HasSubstr("parameters of run 2")));
  EXPECT_THAT(edit(3, "1\n2\n"), ThrowsMessage<UserError>(HasSubstr("only 2 rows")));
}

TEST(Revision, WithoutACacheTheLayoutStillRefusesAnotherStudy) {
  const Layout layout = with_table(1, "1\n").fresh_layout();
  EXPECT_NO_THROW(check_fits(with_table(2, "5\n6\n"), layout, "/d"));
  EXPECT_THAT([&] { check_fits(with_table(1, "1\n", 10), layout, "/d"); },
              ThrowsMessage<UserError>(HasSubstr("cells was 9, and is now 10")));
}

const Definition kA{"a"}, kB{"b"}, kC{"c"}, kD{"d"}, kUnseen{"unseen"};

bool replaces(const Proposal& proposal, const Definition& present) {
  return !is_stale(proposal, digest_of(present));
}

TEST(Proposal, ReplacesOnlyWhatItsDirectoryHasSeen) {
  const Proposal proposal = proposal_for(kB, 1, Cache{kA, {1, 5}}, {});
  EXPECT_TRUE(replaces(proposal, kA));
  EXPECT_TRUE(replaces(proposal, kB)) << "it may be repeated";
  EXPECT_FALSE(replaces(proposal, kUnseen));
  EXPECT_FALSE(replaces(proposal_for(kA, 1, Cache{kA, {1, 5}}, {}), kUnseen));
  EXPECT_FALSE(replaces(proposal_for(kB, 1, Cache{kA}, {}), kUnseen)) << "as from format 7";
}

TEST(Proposal, ReplacesAnyOfThoseThatWaitedBeforeIt) {
  const Cache cache{kA, {1, 5}};
  const Proposal last =
      proposal_for(kD, 1, cache, proposal_for(kC, 1, cache, proposal_for(kB, 1, cache, {})));
  for (const Definition& present : {kA, kB, kC}) EXPECT_TRUE(replaces(last, present));
  EXPECT_FALSE(replaces(last, kUnseen));
}

TEST(Proposal, DoesNotReplaceATextThatHasComeBack) {
  const Cache cache{kA, {1, 5}};
  const Proposal first = proposal_for(kB, 1, cache, {}), second = proposal_for(kC, 1, cache, first);
  EXPECT_FALSE(is_stale(first, digest_of(kA), 2)) << "as a first start leaves it";
  EXPECT_TRUE(is_stale(first, digest_of(kA), 3));
  EXPECT_FALSE(is_stale(second, digest_of(kB), 2));
  EXPECT_TRUE(is_stale(second, digest_of(kA), 4));
}

TEST(Proposal, ReplacesWhatItHasNotSeenOnceTheCacheIsLostOrTheStudyIsRestored) {
  EXPECT_TRUE(replaces(proposal_for(kB, 1, {}, {}), kUnseen));
  EXPECT_TRUE(replaces(proposal_for(kB, 1, Cache{kA, {3, 0}}, {}), kUnseen));
}

TEST(Proposal, AfterARestoreReplacesAnEarlierRevisionButNoLaterOne) {
  const Proposal proposal = proposal_for(kB, 1, Cache{kA, {3, 0}}, {});
  EXPECT_FALSE(is_stale(proposal, digest_of(kUnseen), 2));
  EXPECT_TRUE(is_stale(proposal, digest_of(kUnseen), 4));
}

}  // namespace
}  // namespace quorra::study
