// Shows that the checks detect the removal of each safety rule.
#include <gtest/gtest.h>

#include "simulation/rule_schedules.h"

namespace vdarray {

std::ostream& operator<<(std::ostream& stream, const RuleSchedule& schedule) { return stream << schedule.name; }

namespace {

class MutationTest : public testing::TestWithParam<RuleSchedule> {
protected:
    void TearDown() override { disabled_rule = Rule::kNone; }
};

TEST_P(MutationTest, FailsOnlyWithoutTheRule) {
    const RuleSchedule& schedule = GetParam();
    for (uint64_t seed = 1; seed <= schedule.seed_count; ++seed) {
        disabled_rule = schedule.rule;
        const std::optional<std::string> violation = run_seed(seed, schedule.options).violation;
        if (!violation || !violation->starts_with(schedule.check + ":")) continue;
        disabled_rule = Rule::kNone;
        EXPECT_EQ(run_seed(seed, schedule.options).violation, std::nullopt) << "seed " << seed;
        return;
    }
    FAIL() << "no seed up to " << schedule.seed_count << " fails the check " << schedule.check;
}

INSTANTIATE_TEST_SUITE_P(Rules, MutationTest, testing::ValuesIn(list_rule_schedules()),
                         testing::PrintToStringParamName());

TEST(RuleSchedulesTest, ListsEveryRuleInOrder) {
    int expected_number = 1;
    for (const RuleSchedule& schedule : list_rule_schedules()) {
        EXPECT_EQ(static_cast<int>(schedule.rule), expected_number++) << schedule.name;
    }
    EXPECT_EQ(expected_number, static_cast<int>(Rule::kCount));
}

}  // namespace
}  // namespace vdarray
