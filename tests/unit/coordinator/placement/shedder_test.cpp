#include "coordinator/placement/shedder.h"

#include <gmock/gmock.h>

#include <functional>

namespace quorra::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Delays = std::vector<Delay>;

class ShedderTest : public testing::Test {
 protected:
  ShedderTest() { set_ranks("abcdefgh"); }

  void set_ranks(const std::string& names) {
    seen.ranks.clear();
    for (char name : names) seen.ranks[{name}] = {.holder = true, .up = true, .heard = true};
  }
  // `delays` is given the time since this call began.
  void watch(Duration duration, const std::function<Delays(Duration)>& delays) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      seen.delays = delays(elapsed);
      shedder.observe(now += 100ms, seen);
    }
  }
  void watch(Duration duration, const Delays& delays = {}) {
    watch(duration, [&](Duration) { return delays; });
  }
  // Epochs follow one another without a break. Most ranks need `usual` for each, and "a" `slow`.
  void saturate(Duration duration, Duration usual, Duration slow) {
    seen.epoch_time = usual;
    watch(duration, [&](Duration elapsed) {
      return elapsed % slow < usual ? all_owe(elapsed % slow) : Delays{{"a", "", elapsed % slow}};
    });
  }
  Delays all_owe(Duration age) const {
    Delays delays;
    for (const auto& [name, rank] : seen.ranks) {
      delays.push_back({name, "", age});
      for (const auto& [source, other] : seen.ranks) {
        if (source != name) delays.push_back({name, source, age});
      }
    }
    return delays;
  }
  std::vector<RankName> shed() const {
    std::vector<RankName> names;
    for (const auto& [name, rank] : seen.ranks) {
      if (shedder.is_shed(name)) names.push_back(name);
    }
    return names;
  }

  Shedder shedder{2};
  Observation seen;
  Time now = Time{} + 1h;
};

TEST_F(ShedderTest, ARankThatStaysLateIsShedWithinSecondsButNotForAHiccup) {
  watch(3s, {{"c", "", 1s}});
  watch(20s);
  EXPECT_THAT(shed(), IsEmpty());
  watch(5s, {{"c", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));
}

TEST_F(ShedderTest, TheHeirOfAShedRankMayBeLateForAFewSeconds) {
  watch(5s, {{"c", "", 1s}});
  watch(4s, {{"d", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));
}

TEST_F(ShedderTest, OneOfThreeRanksIsShedOnlyOnceTheRepairOfAnotherIsOver) {
  set_ranks("abc");
  seen.ranks["a"] = {.down = true};
  watch(1min, {{"c", "", 1s}});
  seen.ranks["a"] = {.up = true, .heard = true};
  watch(1s, {{"c", "", 1s}});
  seen.ranks["a"].takes_copies = true;
  watch(1min, {{"c", "", 1s}});
  EXPECT_THAT(shed(), IsEmpty());
  seen.ranks["a"] = {.holder = true, .up = true, .heard = true};
  watch(5s, {{"c", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));
}

TEST_F(ShedderTest, OneOfThreeLargeRanksIsShedOnlyIfItFallsFarBehindOrStaysLate) {
  set_ranks("abc");
  seen.moves_are_costly = true;
  watch(18s, [](Duration elapsed) {
    return elapsed % 3s < 2700ms ? Delays{{"c", "", elapsed % 3s}} : Delays{};
  });
  watch(2min);
  EXPECT_THAT(shed(), IsEmpty());
  watch(11s, [](Duration elapsed) { return Delays{{"c", "", elapsed}}; });
  EXPECT_THAT(shed(), ElementsAre("c"));

  shedder = Shedder(2);
  watch(30s, {{"c", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));

  shedder = Shedder(2);
  set_ranks("abcd");
  watch(5s, {{"c", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));
}

TEST_F(ShedderTest, OneOfThreeLargeRanksIsNotShedWhileAnotherCatchesUpInPlace) {
  set_ranks("abc");
  seen.moves_are_costly = seen.ranks["a"].rebuilding = true;
  watch(1min, {{"c", "", 10s}});
  EXPECT_THAT(shed(), IsEmpty());
  seen.ranks["a"].rebuilding = false;
  watch(5s, {{"c", "", 10s}});
  EXPECT_THAT(shed(), ElementsAre("c"));
}

TEST_F(ShedderTest, ARepairExcusesNobodyAmongManyRanksOrOnceItIsStuck) {
  seen.ranks["a"].takes_copies = true;
  watch(5s, {{"c", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));

  shedder = Shedder(2);
  set_ranks("abc");
  seen.ranks["a"].takes_copies = seen.ranks["a"].stuck = true;
  watch(5s, {{"c", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));
}

TEST_F(ShedderTest, PeersWithABacklogOrWithoutDiskTakeOnOnlyTheShardsOfARankThatStaysLate) {
  seen.ranks["c"].copies_fit_elsewhere = false;
  watch(25s, {{"c", "", 1s}});
  EXPECT_THAT(shed(), IsEmpty());
  watch(5s, {{"c", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));

  seen.backlog = 40s;
  watch(50s, {{"d", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c"));
  watch(10s, {{"d", "", 1s}});
  EXPECT_THAT(shed(), ElementsAre("c", "d"));
}

TEST_F(ShedderTest, ABacklogSparesARankOfAThirdOfTheSpeedButNotOfATenthOrOneThatIsCutOff) {
  seen.backlog = 10s;
  saturate(10min, 1s, 3s);
  EXPECT_THAT(shed(), IsEmpty());
  saturate(30s, 300ms, 3s);
  EXPECT_THAT(shed(), ElementsAre("a"));
  watch(5s, {{"b", "", 3s, true}});
  EXPECT_THAT(shed(), ElementsAre("a", "b"));
}

TEST_F(ShedderTest, ARankThatIsBehindAndKeepsPaceIsShedOnlyIfItsPeersAreIdle) {
  seen.ranks["c"].keeps_pace = true;
  const auto behind = [&](Duration peers_work) {
    watch(2min, [&](Duration elapsed) {
      Delays delays = elapsed % 1s < peers_work ? all_owe(elapsed % 1s) : Delays{};
      delays.push_back({"c", "", 3s});
      return delays;
    });
  };
  behind(400ms);
  EXPECT_THAT(shed(), IsEmpty());
  behind(100ms);
  EXPECT_THAT(shed(), ElementsAre("c"));
}

TEST_F(ShedderTest, ABusyStudyIsGivenTimeToAbsorbOneSheddingBeforeTheNext) {
  seen.epoch_time = 2s;
  watch(10s, {{"c", "", 3s}});
  watch(50s, {{"d", "", 3s}});
  EXPECT_THAT(shed(), ElementsAre("c"));
  watch(10s, {{"d", "", 3s}});
  EXPECT_THAT(shed(), ElementsAre("c", "d"));
}

TEST_F(ShedderTest, CatchingUpForAMomentDoesNotClearARank) {
  watch(8s, [](Duration elapsed) {
    return elapsed % 1s < 800ms ? Delays{{"c", "", 1s}} : Delays{};
  });
  EXPECT_THAT(shed(), ElementsAre("c"));
}

TEST_F(ShedderTest, APrimaryThatSendsSlowlyIsShedAndItsBackupsAreNot) {
  watch(60s, {{"a", "e", 1s}, {"b", "e", 2s}, {"c", "e", 1s}});
  EXPECT_THAT(shed(), ElementsAre("e"));
}

TEST_F(ShedderTest, ABackupThatReceivesSlowlyIsShedAndItsPrimariesAreNot) {
  watch(60s, {{"e", "a", 1s}, {"e", "b", 2s}, {"e", "c", 1s}});
  EXPECT_THAT(shed(), ElementsAre("e"));
}

TEST_F(ShedderTest, OneOfTwoRanksThatCannotTalkIsShed) {
  watch(60s, {{"a", "b", 3s, true}, {"b", "a", 3s, true}});
  EXPECT_THAT(shed(), SizeIs(1));
}

TEST_F(ShedderTest, ACutBetweenTwoHostsShedsTheRanksOfOnlyOne) {
  set_ranks("abyz");
  watch(60s,
        {{"a", "y", 3s, true}, {"z", "a", 3s, true}, {"y", "b", 3s, true}, {"b", "z", 3s, true}});
  EXPECT_THAT(shed(), testing::AnyOf(ElementsAre("a", "b"), ElementsAre("y", "z")));
}

TEST_F(ShedderTest, TheLastReportsOfRanksThatAreCutOffAreNotHeldAgainstTheirPeer) {
  const Delays accusations = {{"a", "e", 3s, true}, {"b", "e", 3s, true}};
  watch(1500ms, accusations);
  seen.ranks["a"].heard = seen.ranks["b"].heard = false;
  watch(60s, accusations);
  EXPECT_FALSE(shedder.is_shed("e"));
}

TEST_F(ShedderTest, NobodyIsShedFromASaturatedStudy) {
  watch(10min, [&](Duration elapsed) { return all_owe(elapsed % 30s); });
  EXPECT_THAT(shed(), IsEmpty());
}

TEST_F(ShedderTest, AMicrosecondMakesNobodyLaterThanItsPeers) {
  watch(10min, [&](Duration elapsed) {
    Delays delays = all_owe(elapsed % 3s);
    for (size_t i = 0; i < delays.size(); ++i) delays[i].age += i * 1us;
    return delays;
  });
  EXPECT_THAT(shed(), IsEmpty());
}

TEST_F(ShedderTest, TwiceTheWorkIsNoReasonHoweverLongTheEpochs) {
  for (const Duration usual : {300ms, 2000ms, 20000ms}) saturate(100 * usual, usual, 2 * usual);
  EXPECT_THAT(shed(), IsEmpty());
}

TEST_F(ShedderTest, ARankThatHoldsASaturatedStudyToAFifthOfItsSpeedIsShed) {
  saturate(8s, 200ms, 1s);
  EXPECT_THAT(shed(), ElementsAre("a"));
}

TEST_F(ShedderTest, ARankThatFallsBehindASaturatedStudyIsShed) {
  watch(6s, [&](Duration elapsed) {
    Delays delays = all_owe(elapsed % 500ms);
    for (const char* backup : {"a", "b", "c"}) delays.push_back({backup, "e", 1s + elapsed});
    return delays;
  });
  EXPECT_THAT(shed(), ElementsAre("e"));
}

TEST_F(ShedderTest, ARankWithAnExcuseIsSparedAndSoIsItsSource) {
  seen.ranks["a"].excused = seen.ranks["b"].excused = true;
  watch(60s, {{"a", "", 9s}, {"a", "e", 9s}, {"b", "e", 9s}});
  EXPECT_THAT(shed(), IsEmpty());
  watch(5s, {{"a", "", 9s, true}});
  EXPECT_THAT(shed(), ElementsAre("a"));
}

TEST_F(ShedderTest, AnHeirHasAsLongToCatchUpAsItTookToRebuild) {
  seen.ranks["a"].rebuilding = true;
  watch(10s, {{"a", "", 9s}});
  seen.ranks["a"].rebuilding = false;
  watch(10s, {{"a", "", 9s}});
  EXPECT_THAT(shed(), IsEmpty());
  watch(5s, {{"a", "", 9s}});
  EXPECT_THAT(shed(), ElementsAre("a"));
}

TEST_F(ShedderTest, APauseOfTheLeaderCountsAgainstNobody) {
  watch(1s, {{"a", "", 1s}});
  now += 1min;
  watch(1s, {{"a", "", 1s}});
  EXPECT_THAT(shed(), IsEmpty());
}

TEST_F(ShedderTest, EnoughRanksAreAlwaysLeftToHoldEveryCopy) {
  set_ranks("abc");
  watch(10s, {{"a", "", 1s}});
  watch(60s, {{"b", "", 1s, true}});
  EXPECT_THAT(shed(), ElementsAre("a"));
  seen.ranks["c"] = {.down = true};
  watch(100ms);
  EXPECT_THAT(shed(), IsEmpty());
}

TEST_F(ShedderTest, EachOffenceDoublesTheAbsence) {
  for (const Duration absence : {10s, 20s, 40s}) {
    watch(5s, {{"a", "", 1s}});
    watch(absence - 1s);
    shedder.forgive(now, "a");
    EXPECT_THAT(shed(), ElementsAre("a"));
    watch(1s);
    shedder.forgive(now, "a");
    EXPECT_THAT(shed(), IsEmpty());
  }
}

}  // namespace
}  // namespace quorra::coordinator
