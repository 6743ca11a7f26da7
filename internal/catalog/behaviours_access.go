package catalog

// What version 5 changed about access.
const (
	// AddingAMemberKeepsTheirRole leaves a role from a group as it is when its holder is added as a member again.
	AddingAMemberKeepsTheirRole = V5
	// OrganisationsKeepAnAdmin keeps an organisation's last admin from stepping down.
	OrganisationsKeepAnAdmin = V5
	// SignInsAreOrdered refuses a sign-in that would change the roles which a later one may have set.
	SignInsAreOrdered = V5
	// LinksNeedALastingToken refuses an operator's link that is asked for with a token that expires.
	LinksNeedALastingToken = V5
	// ApprovalsAreFollowed ties a device's approval to the token that gave it, and keeps it after it is collected.
	ApprovalsAreFollowed = V5
	// DatasetPushesAreAsked has gateways find out whether a push of the datasets library wants a private repository.
	DatasetPushesAreAsked = V5
)
