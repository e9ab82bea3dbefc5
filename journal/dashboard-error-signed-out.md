# Reloading the dashboard during an API error signed the user out

- **Found by** an independent model tester, from reading the fix that shows the form after such an error.
- **Cause.** The function that shows the form also removed the token.
- **Fix.** Only a refusal of the token, or the button, removes it. The polls continue, and the first status hides the form.
- **Cost.** None.
- **Test.** `test_sign_in_that_cannot_be_checked_shows_the_cause_and_the_form`.
