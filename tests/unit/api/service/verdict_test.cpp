#include "api/service/verdict.h"

#include <gmock/gmock.h>

#include "protocol/ledger/ledger.h"

namespace quorra::api {
namespace {

TEST(Verdict, AStartWritesToTheLedgerOnlyIfItsFileAsksForSomethingNew) {
  const protocol::Terms terms{{.run_count = 4, .concurrency = 2, .max_attempts = 5}, 0, {2}};
  const auto pieces = protocol::cut_into_pieces("text");
  const uint64_t digest = protocol::digest_of(pieces);
  protocol::Ledger ledger(1);
  const auto has = [&](uint64_t wanted, const protocol::Terms& asked) {
    return is_recorded(Standing::of(ledger.appended()), wanted, asked);
  };
  ledger.append({1, {terms.settings}});
  EXPECT_FALSE(has(digest, terms));
  ledger.append({1, protocol::redefine({}, 4, pieces, {terms.settings})});
  EXPECT_FALSE(has(digest, terms)) << "the first definition says nothing of replicas";
  ledger.append({1, protocol::redefine(ledger.appended().revision(), 4, pieces, terms)});
  EXPECT_TRUE(has(digest, terms));
  EXPECT_FALSE(has(digest + 1, terms));

  ledger.append({1, {protocol::Amend{.run_count = 6, .concurrency = 1}}});
  EXPECT_TRUE(has(digest, terms)) << "what a command has changed stands";
  for (const protocol::Settings& other : {protocol::Settings{7, 2, 5}, {4, 1, 5}, {4, 2, 6}})
    EXPECT_FALSE(has(digest, {other, 0, {2}}));
}

TEST(Verdict, TheDigestOfRowsIsTheOneThatStoredLedgersHave) {
  using Row = std::vector<std::string>;
  uint64_t digest = 0;
  for (const Row& row : {Row{"q", "soil"}, Row{"1.5", "clay"}, Row{"20", ""}})
    digest = checksum(encode(row), digest);
  EXPECT_EQ(rows_of(study::parse_csv("q,soil\n1.5,clay\n20,\n3,sand", "t.csv"), 2).digest, digest);
}

TEST(Verdict, AFirstDefinitionMustBeginWithTheLedgersRows) {
  const protocol::Rows rows = rows_of(study::parse_csv("q\n1\n2\n3", "t.csv"), 2);
  EXPECT_NO_THROW(check_rows(study::parse_csv("q\n1\n2\n30", "t.csv"), rows));
  EXPECT_THROW(check_rows(study::parse_csv("q\n1\n20", "t.csv"), rows), UserError);
  EXPECT_THROW(check_rows(study::parse_csv("q\n1", "t.csv"), rows), UserError);
  EXPECT_THROW(check_rows({}, rows), UserError);
}

}  // namespace
}  // namespace quorra::api
