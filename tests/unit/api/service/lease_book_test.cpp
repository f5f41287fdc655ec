#include "api/service/lease_book.h"

#include <gtest/gtest.h>

namespace quorra::api {
namespace {

void pass(LeaseBook& book, std::chrono::seconds time) {
  for (auto left = time.count(); left > 0; --left) book.pass_a_second();
}

LeaseBook book_of_leader(Term term) {
  LeaseBook book;
  book.begin(term, protocol::LedgerState(1));
  return book;
}

TEST(LeaseBook, OnlyOneStandInGetsALeaseAndOnlyOnceItHasLapsed) {
  LeaseBook book = book_of_leader(1);
  const uint64_t first = book.take({}).value();
  const LeaseRequest stand_in{.known = first, .only_if_lapsed = true};
  for (int round = 0; round < 3; ++round) {
    pass(book, kLeaseLapse - 1s);
    EXPECT_FALSE(book.take(stand_in));
    EXPECT_TRUE(book.renew(first));
  }
  pass(book, kLeaseLapse);
  const uint64_t second = book.take(stand_in).value();
  EXPECT_FALSE(book.take(stand_in));
  EXPECT_GT(owner_of_term(second), owner_of_term(first));
  pass(book, kLeaseLapse);
  EXPECT_FALSE(book.renew(first));
  EXPECT_EQ(book.silence(), kLeaseLapse);
}

TEST(LeaseBook, AHostKeepsItsTermOnlyIfThereHasBeenNoLaterOne) {
  LeaseBook book = book_of_leader(1);
  const uint64_t first = book.take({}).value();
  EXPECT_EQ(book.take({.known = first, .resumes = true}), first);
  const uint64_t second = book.take({}).value();
  EXPECT_GT(book.take({.known = first, .resumes = true}), second);
}

TEST(LeaseBook, OfTwoLeadersGrantsTheLaterWins) {
  LeaseBook earlier = book_of_leader(4), later = book_of_leader(5);
  const uint64_t first = earlier.take({.known = 77}).value();
  EXPECT_GT(later.take({.known = 77}), first);
  EXPECT_FALSE(later.renew(first));
}

TEST(LeaseBook, OnlyAFirstLaunchersOwnerHasATerm) {
  EXPECT_EQ(term_of_owner(owner_of_term(0xabc)), 0xabcu);
  for (const char* owner : {"", "#", "quorra launcher", "quorra launcher in A", "mine #12"})
    EXPECT_FALSE(term_of_owner(owner)) << owner;
}

}  // namespace
}  // namespace quorra::api
