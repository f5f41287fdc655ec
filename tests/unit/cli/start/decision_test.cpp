#include "cli/start/decision.h"

#include <gmock/gmock.h>

namespace quorra::cli {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Pair;
using Command = Request::Command;
using Mode = cluster::ServerMode::Kind;
using Supervisor = HostState::Supervisor;
using cluster::Role;

// Host a has stopped, and is to be started. Host b is running, on a directory of its own.
class Start : public ::testing::Test {
 protected:
  Decision decision(Command command) {
    request_.command = command;
    return decide(request_, seen_);
  }
  std::string refusal(Command command) try {
    decision(command);
    return "";
  } catch (const UserError& error) {
    return error.what();
  }
  void run_here(HostState& host) {
    host.supervisor = Supervisor::kHere;
    host.uses_this_directory = host.holds_a_lock = host.runs_here = true;
  }

  Request request_;
  Observation seen_{.path = "/D", .host = "a", .mode = {Mode::kUp}};
  HostState& a_ = seen_.hosts["a"] = {
      .uses_this_directory = true, .has_coordinator = true, .ranks = {"a0", "a1"}};
  HostState& b_ = seen_.hosts["b"] = {
      .supervisor = Supervisor::kElsewhere, .has_coordinator = true, .ranks = {"b0"}};
};

TEST_F(Start, AHostReturnsToARunningStudyOnAnOldDirectory) {
  seen_.origin = study::Origin::kMaybeCopy;
  for (const Command command : {Command::kBoot, Command::kServer, Command::kUp, Command::kRun})
    EXPECT_EQ(refusal(command), "");
  EXPECT_THAT(refusal(Command::kRead), HasSubstr("may be a copy"));
}

TEST_F(Start, NoOtherPossibleCopyIsStarted) {
  seen_.origin = study::Origin::kMaybeCopy;
  const std::function<void()> spoilers[] = {[&] { b_.supervisor = Supervisor::kNone; },
                                            [&] { b_.uses_this_directory = true; },
                                            [&] { a_.supervisor = Supervisor::kElsewhere; },
                                            [&] { a_.holds_a_lock = a_.left_behind = true; },
                                            [&] { a_.uses_this_directory = false; },
                                            [&] { a_.drained = true; },
                                            [&] { seen_.host = "clone"; }};
  const HostState a = a_, b = b_;
  for (const auto& spoil : spoilers) {
    a_ = a;
    b_ = b;
    spoil();
    for (const Command command : {Command::kServer, Command::kUp})
      EXPECT_THAT(refusal(command), HasSubstr("may be a copy")) << &spoil - spoilers;
  }
}

TEST_F(Start, ReadingStartsNothingThatMayBeRunningUnderAnotherPath) {
  seen_.origin = study::Origin::kMoved;
  b_.supervisor = Supervisor::kNone;
  EXPECT_THAT(refusal(Command::kRead), HasSubstr("another path"));
  EXPECT_EQ(refusal(Command::kUp), "");
  seen_.mode.kind = Mode::kDown;
  EXPECT_EQ(refusal(Command::kRead), "");
  seen_.origin = study::Origin::kUnknown;
  EXPECT_THAT(refusal(Command::kRead), HasSubstr("another path"));
  EXPECT_EQ(refusal(Command::kUp), "");
}

TEST_F(Start, AReaderDoesNotRestartAStoppedStudyWhoseRanksItCannotStart) {
  seen_.mode = {Mode::kDown};
  EXPECT_EQ(refusal(Command::kRead), "");
  a_.ranks.clear();
  EXPECT_THAT(refusal(Command::kRead), HasSubstr("ranks are on other hosts"));
  EXPECT_EQ(refusal(Command::kUp), "");
  b_.uses_this_directory = true;
  EXPECT_EQ(refusal(Command::kRead), "");
}

TEST_F(Start, AHostStartsEmptyUnlessItHeldTheOnlyCopies) {
  seen_.lost_ranks = {{"a0", "/local"}, {"a1", "/local"}};
  EXPECT_EQ(refusal(Command::kBoot), "");
  seen_.replicas = 1;
  EXPECT_THAT(refusal(Command::kBoot), HasSubstr("--dir /D --host a --replace a0 a1"));
  seen_.replicas = 2;
  b_.ranks.clear();
  EXPECT_THAT(refusal(Command::kBoot), HasSubstr("/local is missing"));
  request_.to_replace = {"a0"};
  EXPECT_EQ(refusal(Command::kServer), "");
  request_.to_replace = {"z"};
  EXPECT_THAT(refusal(Command::kServer), HasSubstr("no rank called z"));
}

TEST_F(Start, BootingUndoesNoOrderAndAddsNothing) {
  EXPECT_EQ(decision(Command::kBoot).why_idle, "");
  seen_.mode = {Mode::kRun, "b"};
  EXPECT_EQ(decision(Command::kBoot).why_idle, "");
  seen_.mode = {Mode::kRun, "a"};
  EXPECT_THAT(decision(Command::kBoot).why_idle, HasSubstr("has ended"));
  seen_.mode = {Mode::kDown};
  EXPECT_THAT(decision(Command::kBoot).why_idle, HasSubstr("stopped"));
  a_.drained = true;
  EXPECT_THAT(decision(Command::kBoot).why_idle, HasSubstr("drained"));
  seen_.host = "c";
  EXPECT_THAT(refusal(Command::kBoot), HasSubstr("not a host"));
}

TEST_F(Start, OnlyANewHostOrACountOnAServingHostAddsNodes) {
  request_.counts = {{Role::kRank, 3}};
  EXPECT_THAT(decision(Command::kServer).to_add, IsEmpty());
  run_here(a_);
  EXPECT_THAT(decision(Command::kServer).to_add, ElementsAre(Pair(Role::kRank, 3)));
  seen_.host = "c";
  EXPECT_THAT(decision(Command::kServer).to_add,
              ElementsAre(Pair(Role::kCoordinator, 1), Pair(Role::kRank, 3), Pair(Role::kEtcd, 1)));
}

TEST_F(Start, AnotherHostsSilenceIsNoStop) {
  seen_.mode = {Mode::kRun, "b"};
  b_.supervisor = Supervisor::kNone;
  run_here(a_);
  for (const bool shared : {false, true}) {
    b_.uses_this_directory = shared;
    for (const Command command : {Command::kRead, Command::kRun, Command::kUp}) {
      EXPECT_THAT(decision(command).to_stop, IsEmpty());
      EXPECT_TRUE(decision(command).are_anothers);
      EXPECT_EQ(decision(command).was_up, command == Command::kRead);
    }
  }
}

TEST_F(Start, AHostIsNeverStartedTwice) {
  a_.supervisor = Supervisor::kElsewhere;
  for (const Command command : {Command::kBoot, Command::kServer, Command::kUp, Command::kRead})
    EXPECT_THAT(refusal(command), HasSubstr("not on this machine"));
}

TEST_F(Start, AStudyHasOneRunAtATime) {
  seen_.mode = {Mode::kRun, "b"};
  EXPECT_THAT(refusal(Command::kRun), HasSubstr("on b"));
  b_.supervisor = Supervisor::kNone;
  EXPECT_EQ(refusal(Command::kRun), "");
  seen_.run_pid = 42;
  EXPECT_THAT(refusal(Command::kUp), HasSubstr("process 42"));
  EXPECT_EQ(refusal(Command::kServer), "");
}

TEST_F(Start, WhatAKilledRunOrAMoveLeftRunningIsStoppedFirst) {
  b_.supervisor = Supervisor::kNone;
  run_here(a_);
  EXPECT_TRUE(decision(Command::kUp).was_up);
  seen_.mode = {Mode::kRun, "a"};
  EXPECT_THAT(decision(Command::kRun).to_stop, ElementsAre("a"));
  EXPECT_THAT(decision(Command::kServer).to_stop, IsEmpty());
  seen_.mode = {Mode::kUp};
  a_.left_behind = true;
  EXPECT_THAT(decision(Command::kServer).to_stop, ElementsAre("a"));
  EXPECT_TRUE(decision(Command::kUp).was_up) << "b may only be out of hearing";
  b_.uses_this_directory = true;
  EXPECT_FALSE(decision(Command::kUp).was_up);
}

TEST_F(Start, AStudyThatIsUpOnThisMachineIsNotStartedUnderASecondName) {
  run_here(b_);
  request_.host_config.host = "a";
  EXPECT_THAT(refusal(Command::kUp), HasSubstr("up already"));
  EXPECT_EQ(refusal(Command::kServer), "");
}

TEST_F(Start, AHostOnLoopbackCannotJoinOthersThatAreNot) {
  seen_.host = "127.0.0.1";
  EXPECT_THAT(refusal(Command::kServer), HasSubstr("cannot reach each other"));
}

}  // namespace
}  // namespace quorra::cli
